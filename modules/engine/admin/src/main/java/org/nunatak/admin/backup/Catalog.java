package org.nunatak.admin.backup;

import java.util.List;
import java.util.Set;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ShapeRules;

/** The roles, the bound shapes and the snapshot names of one point. */
record Catalog(
    AccessRules accessRules, List<ShapeRules.Binding> shapeBindings, List<SnapshotName> names) {
  boolean hasSameRules(Catalog other) {
    return accessRules.equals(other.accessRules) && shapeBindings.equals(other.shapeBindings);
  }

  boolean hasSameNames(Catalog other) {
    return Set.copyOf(names).equals(Set.copyOf(other.names));
  }
}
