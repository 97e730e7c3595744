package org.nunatak.admin.backup;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.AccessRules.GraphRole;

/**
 * Identifies the roles of a backup in a request header of bounded length. Each administrator role
 * has its own digest, since the target cluster may have more of those. All other roles share one.
 */
public final class RoleDigests {
  public static final String HEADER = "Nunatak-Role-Digests";

  private static final int MAXIMUM_DIGEST_COUNT = 32;
  private static final int DIGEST_LENGTH = 32;

  private RoleDigests() {}

  static String formatHeader(List<GraphRole> backupRoles) {
    return groupRoles(backupRoles)
        .limit(MAXIMUM_DIGEST_COUNT)
        .map(RoleDigests::computeDigest)
        .collect(Collectors.joining(","));
  }

  /** Returns those of {@code clusterRoles} that the backup of {@code header} is known to have. */
  static List<GraphRole> selectEqualRoles(List<GraphRole> clusterRoles, String header) {
    Set<String> digests = Set.copyOf(Splitter.on(',').splitToList(header));
    return groupRoles(clusterRoles)
        .filter(group -> digests.contains(computeDigest(group)))
        .flatMap(List::stream)
        .toList();
  }

  private static Stream<List<GraphRole>> groupRoles(List<GraphRole> roles) {
    return Stream.concat(
        Stream.of(roles.stream().filter(role -> !role.permissions().isAdministrator()).toList()),
        roles.stream().filter(role -> role.permissions().isAdministrator()).map(List::of));
  }

  private static String computeDigest(List<GraphRole> roles) {
    return Hashing.sha256()
        .hashBytes(AccessRules.CODEC.encode(new AccessRules(0, roles)))
        .toString()
        .substring(0, DIGEST_LENGTH);
  }
}
