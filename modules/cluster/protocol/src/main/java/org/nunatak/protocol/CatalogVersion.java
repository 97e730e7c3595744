package org.nunatak.protocol;

import java.util.List;

/**
 * The roles, the bound shapes and the snapshot names that hold from the log record at {@code
 * position} on.
 *
 * @param droppedCreationMillis the latest creation time of a recently dropped name, or 0
 */
public record CatalogVersion(
    long position,
    AccessRules accessRules,
    ShapeRules shapeRules,
    List<NamedSnapshot> names,
    long droppedCreationMillis) {
  public static CatalogVersion createVersion(long position, ClusterMetadata metadata) {
    return new CatalogVersion(
        position,
        metadata.getAccessRules(),
        metadata.getShapeRules(),
        metadata.namedSnapshots(),
        metadata.droppedSnapshots().stream()
            .mapToLong(NamedSnapshot::createdEpochMillis)
            .max()
            .orElse(0));
  }

  public RuleVersion getRules() {
    return new RuleVersion(position, accessRules, shapeRules.bindings());
  }
}
