package org.teavm.classlib.java.security;

/** It is only ever caught. */
public final class TDigestException extends Exception {}
