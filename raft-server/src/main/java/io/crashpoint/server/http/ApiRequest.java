package io.crashpoint.server.http;

/**
 * An authenticated HTTP request, copied out of Netty's buffers.
 *
 * @param uri the request target, one character for each byte
 * @param forwarded whether another node sent it on behalf of a client
 */
record ApiRequest(String method, String uri, byte[] body, boolean forwarded) {}
