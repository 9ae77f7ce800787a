package io.crashpoint.server.http;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.transport.ForwardingProofs;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks the token of a client, and the {@link ForwardingProofs} of a peer. */
public final class RequestAuthenticator {
  private final AccessToken token;
  private final Map<String, String> responseProofs = new ConcurrentHashMap<>();

  public RequestAuthenticator(AccessToken token) {
    this.token = token;
  }

  /** Accepts {@code proofs} until {@code peerChannel} closes. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows the close.
  public void acceptProofs(ForwardingProofs proofs, Channel peerChannel) {
    responseProofs.put(proofs.requestProof(), proofs.responseProof());
    peerChannel.closeFuture().addListener(future -> responseProofs.remove(proofs.requestProof()));
  }

  boolean matchesToken(HttpHeaders headers) {
    return token.matchesHeader(headers.get(HttpHeaderNames.AUTHORIZATION));
  }

  /** Returns null unless {@code headers} has the request proof of a connected peer. */
  @Nullable String findResponseProof(HttpHeaders headers) {
    return responseProofs.get(headers.get(LeaderForwarder.FORWARDED_HEADER, ""));
  }
}
