package com.lumendome.lab.policy;

import com.lumendome.auction.Allocator;
import com.lumendome.player.predict.Predictor;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the lab and a policy from an outside jar, so that whatever the policy gets wrong
 * ends the run with a {@link PolicyException}. It is a proxy so that no method can be left out.
 */
final class GuardedPolicy {
  private final String name;

  private GuardedPolicy(String name) {
    this.name = name;
  }

  static Policy of(Policy policy) {
    String name = new GuardedPolicy(policy.getClass().getName()).guard(Policy.class, policy).name();
    return policy instanceof Clairvoyant oracle
        ? new GuardedPolicy(name).guard(Clairvoyant.class, oracle)
        : new GuardedPolicy(name).guard(Policy.class, policy);
  }

  private <T> T guard(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> call(target, method, arguments)));
  }

  private @Nullable Object call(Object target, Method method, Object[] arguments) {
    try {
      Object answer = method.invoke(target, arguments);
      return method.getReturnType() == void.class ? null : checked(method, answer);
    } catch (InvocationTargetException e) {
      throw new PolicyException(name, describe(method), e.getTargetException());
    } catch (IllegalAccessException | RuntimeException e) {
      e.setStackTrace(new StackTraceElement[0]); // the policy's call has returned
      throw new PolicyException(name, describe(method), e);
    }
  }

  private Object checked(Method method, @Nullable Object answer) {
    Class<?> type = method.getReturnType();
    if (answer == null || (answer instanceof Double number && !Double.isFinite(number))) {
      throw new IllegalArgumentException("it returned " + answer);
    }
    if (type == Predictor.class) {
      return guard(Predictor.class, (Predictor) answer);
    }
    if (type == Allocator.class) {
      return guard(Allocator.class, (Allocator) answer);
    }
    if (method.getDeclaringClass() == Allocator.class && answer instanceof List<?> shards) {
      if (shards.isEmpty()) {
        throw new IllegalArgumentException("it returned no shard");
      }
      return shards.stream().map(shard -> guard(Allocator.class, (Allocator) shard)).toList();
    }
    return answer instanceof List<?> windows
        ? Bid.checked(windows.stream().map(Window.class::cast).toList())
        : answer;
  }

  private static String describe(Method method) {
    return method.getDeclaringClass().getSimpleName() + "." + method.getName();
  }
}
