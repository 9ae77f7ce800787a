package io.crashpoint.server.http;

/** Refuses a request before it has had any effect. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  ApiException(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  ApiResponse createResponse() {
    return ApiResponse.createError(status, getMessage());
  }
}
