/** Brings the access files of earlier releases into the control log. */
@NullMarked
package com.lumendome.tickets.upgrade;

import org.jspecify.annotations.NullMarked;
