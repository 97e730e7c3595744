/** Long operations whose state is in the log, and whose tasks run on all nodes. */
package org.nunatak.admin.job;
