/** Certificates, users and the remote hosts that a node may contact. */
package org.nunatak.server.security;
