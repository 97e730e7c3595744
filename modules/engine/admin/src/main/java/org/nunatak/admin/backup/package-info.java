/**
 * Backups, the archive, restores and exports to shared storage. A {@link Manifest} lists indexes,
 * an index lists frames, and data objects hold the frames. See journal/backup.md.
 */
package org.nunatak.admin.backup;
