package org.nunatak.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.nunatak.runtime.Authorization;
import org.nunatak.runtime.StoreException;

/** The token of one request and, if its user is restricted, the grants. Thread-safe. */
final class RequestAuthorization implements Authorization {
  private final BooleanSupplier isTokenRevoked;
  private volatile Authorization grants = Authorization.IRREVOCABLE;

  RequestAuthorization(BooleanSupplier isTokenRevoked) {
    this.isTokenRevoked = isTokenRevoked;
  }

  void setGrants(Authorization newGrants) {
    grants = newGrants;
  }

  boolean isTokenRevoked() {
    return isTokenRevoked.getAsBoolean();
  }

  @Override
  public CompletableFuture<Void> confirmCurrent() {
    return grants.confirmCurrent().thenRun(this::checkToken);
  }

  @Override
  public CompletableFuture<Void> confirmAt(long position) {
    return grants.confirmAt(position).thenRun(this::checkToken);
  }

  @Override
  public boolean dependsOnRoles() {
    return grants.dependsOnRoles();
  }

  @Override
  public boolean allowsStorageOrder() {
    return grants.allowsStorageOrder();
  }

  void checkToken() {
    if (isTokenRevoked()) {
      throw new StoreException(
          StoreException.Code.FORBIDDEN, "the credentials were revoked during this request");
    }
  }
}
