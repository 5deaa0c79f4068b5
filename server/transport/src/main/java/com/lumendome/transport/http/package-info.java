/** A small HTTP server with access levels. */
@NullMarked
package com.lumendome.transport.http;

import org.jspecify.annotations.NullMarked;
