package com.lumendome.host;

import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Puts exceptions into an operator's words. */
public final class Causes {
  private Causes() {}

  /** The JDK's commonest file failures give only a path, and leave the cause to their class. */
  public static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null && cause.toString().equals(failure.getMessage())) {
      return describe(cause); // a wrapper with nothing to add
    }
    if (cause != null && failure instanceof LinkageError) {
      // Such as a native library that could not be unpacked. Only the cause says why.
      return Objects.requireNonNullElse(failure.getMessage(), "a class failed to load")
          + ": "
          + describe(cause);
    }
    if (failure instanceof FileSystemException file && file.getReason() == null) {
      return file.getMessage() + ": " + reason(file);
    }
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private static String reason(FileSystemException failure) {
    return switch (failure) {
      case AccessDeniedException _ -> "permission denied";
      case NoSuchFileException _ -> "no such file or folder";
      case FileAlreadyExistsException _ -> "it already exists";
      case NotDirectoryException _ -> "not a folder";
      case DirectoryNotEmptyException _ -> "the folder is not empty";
      default -> failure.getClass().getSimpleName();
    };
  }
}
