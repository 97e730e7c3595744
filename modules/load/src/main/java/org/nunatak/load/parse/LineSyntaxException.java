package org.nunatak.load.parse;

/** An error at an offset in the current line. It has no stack trace, since lines may be skipped. */
final class LineSyntaxException extends Exception {
  private static final long serialVersionUID = 1L;

  private final int offset;

  LineSyntaxException(int offset, String message) {
    super(message, null, false, false);
    this.offset = offset;
  }

  int getOffset() {
    return offset;
  }
}
