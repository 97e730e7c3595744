/** The node-local store of minted terms: term to ID and ID to term, for each lexicon shard. */
package org.nunatak.lexicon;
