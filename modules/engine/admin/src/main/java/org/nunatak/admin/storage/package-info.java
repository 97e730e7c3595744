/** The locations of backups, exports and archives: directories and S3-compatible storage. */
package org.nunatak.admin.storage;
