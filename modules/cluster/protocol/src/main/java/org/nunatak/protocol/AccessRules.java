package org.nunatak.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * The roles that grant permissions on graphs.
 *
 * @param revision the number of changes so far
 * @param roles in the order of their names
 */
public record AccessRules(long revision, List<GraphRole> roles) {
  public static final AccessRules EMPTY = new AccessRules(0, List.of());
  public static final Codec<AccessRules> CODEC = Codecs.of(AccessRules.class);

  /** Gives {@code permissions} to users, and to the groups of an identity provider. */
  public record GraphRole(
      String name, List<String> users, List<String> groups, GraphPermissions permissions) {}

  /** Returns the union of the roles that have {@code user} or one of {@code groups}. */
  public GraphPermissions resolvePermissions(String user, List<String> groups) {
    Set<String> groupSet = Set.copyOf(groups);
    return roles.stream()
        .filter(role -> role.users.contains(user) || !Collections.disjoint(groupSet, role.groups))
        .map(GraphRole::permissions)
        .reduce(GraphPermissions.NONE, GraphPermissions::addPermissions);
  }
}
