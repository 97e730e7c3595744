package org.nunatak.admin;

import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.RdfSource;

/**
 * Selects changes of the feed. A null component selects all.
 *
 * @param subject an IRI, or a stored blank node as {@code _:label}
 * @param isNet whether to omit adds of present statements and retractions of absent ones
 */
public record ChangeFilter(
    @Nullable GraphSelection graphs,
    @Nullable String subject,
    @Nullable String predicateIri,
    @Nullable String user,
    boolean isNet) {
  public static final ChangeFilter ALL_NET_CHANGES = new ChangeFilter(null, null, null, null, true);

  static final String BLANK_NODE_PREFIX = "_:";

  public ChangeFilter {
    if (subject != null && !subject.startsWith(BLANK_NODE_PREFIX)) {
      RdfSource.checkAbsolute("subject", subject);
    }
    RdfSource.checkAbsolute("predicate", predicateIri);
  }
}
