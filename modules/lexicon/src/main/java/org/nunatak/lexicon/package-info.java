/** The lexicon shards of one node. */
package org.nunatak.lexicon;
