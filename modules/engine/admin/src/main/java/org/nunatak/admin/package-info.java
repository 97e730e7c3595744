/** Consistency check, export, backup, restore and the change feed. */
package org.nunatak.admin;
