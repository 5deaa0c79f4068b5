/** What TeaVM's class library lacks. It takes a class here for the JDK's, less its first T. */
@NullMarked
package org.teavm.classlib.java.security;

import org.jspecify.annotations.NullMarked;
