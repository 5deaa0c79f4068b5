package com.lumendome.webcore;

import org.teavm.jso.JSObject;
import org.teavm.jso.JSProperty;

/** What the page has from its link and its storage. */
public interface WebSetup extends JSObject {
  @JSProperty
  String getPass();

  @JSProperty
  String getShow();

  /** The show in AV1 if the page prefers that, or else empty. */
  @JSProperty
  String getTwin();

  @JSProperty
  String[] getSites();

  @JSProperty
  String[] getRefuges();

  @JSProperty
  String[] getHeardOf();

  @JSProperty
  String getLastSite();

  @JSProperty
  boolean isInShowing();

  @JSProperty
  boolean isRouted();

  @JSProperty
  double getPositionMs();

  /** Two for each further camera: its show, and its twin as above. */
  @JSProperty
  String[] getCameras();

  @JSProperty
  int getCamera();

  @JSProperty
  int getFromS();

  /** 0 if the ticket is for the whole show. */
  @JSProperty
  int getUntilS();
}
