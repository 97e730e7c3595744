/** The record of client operations, and one checker for each guarantee. */
package org.nunatak.verification.history;
