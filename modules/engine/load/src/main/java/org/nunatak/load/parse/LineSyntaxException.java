package org.nunatak.load.parse;

import org.nunatak.runtime.StoreException;

/** An error at an offset in the current line. It has no stack trace, since lines may be skipped. */
final class LineSyntaxException extends Exception {
  private static final long serialVersionUID = 1L;

  private final StoreException.Code code;
  private final int offset;

  LineSyntaxException(int offset, String message) {
    this(StoreException.Code.INVALID_INPUT, offset, message);
  }

  LineSyntaxException(StoreException.Code code, int offset, String message) {
    super(message, null, false, false);
    this.code = code;
    this.offset = offset;
  }

  StoreException.Code getCode() {
    return code;
  }

  int getOffset() {
    return offset;
  }
}
