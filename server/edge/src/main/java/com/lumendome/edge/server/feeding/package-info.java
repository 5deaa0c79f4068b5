/** The wire over which sites ask each other for parts of shows. */
@NullMarked
package com.lumendome.edge.server.feeding;

import org.jspecify.annotations.NullMarked;
