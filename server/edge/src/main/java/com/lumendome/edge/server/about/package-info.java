/** Gives a ticket's holder the notes of its show. */
@NullMarked
package com.lumendome.edge.server.about;

import org.jspecify.annotations.NullMarked;
