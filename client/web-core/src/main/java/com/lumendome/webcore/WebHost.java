package com.lumendome.webcore;

import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** What the page does for the player. No call may call the player back. */
public interface WebHost extends JSObject {
  /** Opens a WebSocket, which has this number from now on. */
  void dial(int socket, String address, String ticket, String target);

  void send(int socket, Int8Array message);

  void hangUp(int socket);

  /** Empty if the browser can decode it. */
  String whyUndecodable(WebFormat video);

  void welcomed(String title, int durationMs, @Nullable WebFormat video);

  /** These three are as in the player's listener. */
  void fetching(int camera);

  void showing(int camera);

  void cameraRefused(int camera);

  void baseReady(int segment, Int8Array bytes);

  void tileReady(int segment, int position, int level, Int8Array bytes);

  /** A site has said goodbye, for a reason such as {@code bad-ticket}. */
  void dismissed(String reason, String cause);

  /** A site has sent {@code bad-media}, or what cannot be read. */
  void distrusted(String kind, String cause);

  void chunkQueued(String key, int camera, Int8Array bytes);

  void chunkSettled(String key, boolean saved);

  /** The player has stopped for good, for a reason as in a goodbye. */
  void failed(String reason, String cause);
}
