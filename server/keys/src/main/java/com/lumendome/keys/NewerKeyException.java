package com.lumendome.keys;

/** A ticket names a key that was made after all that this machine has, so it cannot be judged. */
public final class NewerKeyException extends RuntimeException {
  NewerKeyException(String keyId) {
    super("this site has not been given the ticket key " + keyId);
  }
}
