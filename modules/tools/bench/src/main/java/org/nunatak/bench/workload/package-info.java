/** Query shapes and commits, with the answers that the generated graph implies. */
package org.nunatak.bench.workload;
