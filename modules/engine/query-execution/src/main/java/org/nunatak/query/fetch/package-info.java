/** Derives from the triple patterns of a query the trees of lookups that replicas read ahead. */
@NullMarked
package org.nunatak.query.fetch;

import org.jspecify.annotations.NullMarked;
